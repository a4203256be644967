# The balancer kept seating a limping server

- Row: P15
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: copies share a zone for as long as the only server of another limps

To separate zones the balancer gave a limping server copies, and the repair took them off again, 40 times in 12 s. `move --new-backups` chose such servers too.
Placement only ranks a limping server last, which is right for repairs, for drains and for parting copies on one machine. Separating zones now passes it over, and a move that needs it is refused.
The tests are `Planning.ALimpingServerIsNotSeatedForTheSakeOfItsZone` and `Planning.NorAsANewBackup`.
