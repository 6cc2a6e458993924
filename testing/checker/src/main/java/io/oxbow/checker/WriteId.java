package io.oxbow.checker;

record WriteId(String session, long sequence) {}
