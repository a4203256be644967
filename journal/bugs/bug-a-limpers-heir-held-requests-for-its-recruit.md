# A limping owner's heir held requests while it tried a recruit

- Row: J116
- State: partly fixed
- Found by: [the refused feature work](../the-refused-feature-work.md)
- Cost: one more epoch, in which the limper is a backup, if the heir and the recruit share no tablet; not measured

One proposal made a backup the owner and seated a recruit. A new owner holds requests until it has reached all its members. If its link to the recruit was broken, and nobody had tried it, that lasted until the verdict on the link.

An owner that stays goes on serving meanwhile. So the heir now first changes places with the limper, and the next proposal seats the recruit.
The refused work did that always, which lengthens every replacement by a handover over the limper's slow links. It was at first done here only if the two shared no tablet that serves, and now is always.

The test is `Crowd.ALimpersHeirOwnsItsTabletBeforeItTriesAStranger`.

`known/a-limping-owners-heir-serves-while-it-tries-a-recruit` still fails. That was not traced: its 150 ms may be too short for any handover over links of 50 ms.
