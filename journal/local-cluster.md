# The local cluster and its faults

## Link faults without root

Network namespaces and `tc` need root, and a fault switch inside the node would test code that production does not run. So nodes dial through an HTTP CONNECT proxy,
with a listening port per source node.

- A cut holds data instead of discarding it. Discarding bytes from a stream that both ends keep open would corrupt it, which TCP never does. Data is discarded only
  when its sender closes during the cut.
- A throttle is one schedule per site and direction, in which each connection has one quantum of 4 ms. With one shared queue, a heartbeat would wait behind a backlog's buffers.
- The receive buffers are fixed at 256 KB, since loopback's automatic size holds seconds of a 20 Mbit/s link.

Measured with the proxy and its load in one JVM, 32 cores at load average 35, 3 s each:

| Connections | Limit | Delivered |
| --- | --- | --- |
| 4 | None | 4,480 and 5,007 MB/s |
| 120 sites | 20 Mbit/s and 50 ms each (300 MB/s) | 300 MB/s |
| 300 sites | The same (750 MB/s) | 750 MB/s |

## No process left behind

Pid files fail twice: a pid is reused, and a launcher can die between starting a process and recording it. Each process carries a tag in its command line instead,
and commands find processes by that tag. A shutdown hook does not run after SIGKILL, so the proxy process reads a pipe from the launcher, and kills the cluster when
the pipe closes. Every process of a local cluster has its own session, so a signal to the launcher's process group cannot take that watchdog with it.
