# An upgrade ran the classes of two releases

- **Found by** following the upgrade guide from 0.6.0, which said to install the release as on a new machine.
- **Symptom.** `oxbow --version` printed 0.7.0, but `oxbow procedure test` failed with a `NoSuchMethodError`. It had loaded 71 classes of the old engine and 100 of the new one. No node was started from that installation.
- **Cause.** `tar` left the jars of 0.6.0 in `lib/`, since a jar's name has its version. The class path is `lib/*`, which the JVM expands in directory order.
- **Fix.** The guide moves the old directory away first. `bin/oxbow` refuses a `lib/` with more than one `oxbow-cli-*.jar`.
- **Test.** `LauncherTest.refusesAnInstallationWithTheJarsOfTwoReleases`.
