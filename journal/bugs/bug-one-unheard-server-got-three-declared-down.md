# One unheard server got three others declared down

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

The [fix for unheard servers that are apart](bug-two-unheard-members-that-are-apart-are-not-replaced.md) brought this in. Four servers were cut off from the coordinator, and one of them also from the other three. Those three were declared down. Nothing was lost.

Of each pair, the one with the higher id was accused. Now it is the one with more broken links.

`Failure.OfUnheardServersThatAreApartTheOneWithMoreBrokenLinksIsAccused` fails without the fix.
