# Strangers could take all of a coordinator's descriptors

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A coordinator kept up to 4,096 connections that had not proved the secret, whatever its limit on descriptors. Under a lower limit they could leave none for servers or for etcd.
They now get at most a quarter of the limit. `MeshTest.StrangersGetOnlySomeOfACoordinatorsDescriptors` is the test.
