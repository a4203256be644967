# A stranger passed for a peer by reflecting its handshake

- Row: S7
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

Without TLS, a listener on a crashed server's port handed a dialer's Hello back to the dialer's own port, got it signed there, and could
then read values. The handshake signed before the mesh had looked at whom the Hello was for.

A Hello that is meant for another now gets no answer. Without TLS it is still possible to relay a handshake to the live process that it is
meant for.

`MeshTest.SignsNoHelloThatIsMeantForAnother` fails without the fix.
