# No server could connect to a distant coordinator

- Row: H27
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: after a long cut a server may take 0.6 s instead of 0.3 s to reach a coordinator again

Every dial was given up after 300 ms, so a coordinator 350 ms away was active but heard nobody, and replaced nobody.
After three dials of a coordinator have run out of time, the next gets 600 ms to connect and 2.4 s to shake hands. The others stay short, because they notice the end of a cut sooner.
An open link is still given up after 600 ms without an acknowledgement, so that is the longest round trip that can work.

`MeshTest.ADistantCoordinatorIsReachedInTheEnd` covers the handshake. A slow TCP connection cannot be made on loopback, so only the review's script has shown that part.
