# A drain moved a tablet that the same round had already moved

- Row: H10
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

When the balancer made room for a repair, and another member of the same tablet was draining, one round moved the tablet twice, and the coordinator aborted on a `CHECK`.
`PlanDrains` was the one goal that did not skip a stock that was used up. It has done so since copies are kept on three machines.

`Planning.ADrainLeavesATabletThatAnotherGoalHasTakenInThatRound` is the test. It lets the parting of copies take the tablet first, which needs no full server.
