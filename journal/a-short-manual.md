# A short manual

**Problem.** The documents had grown to 87,000 words in 33 files. Steps for operators stood between the thresholds of the failure detector and
the figures of old versions. Many sentences were packed too tightly for a stranger to read. A review
found stale figures, contradictions, and words with several meanings: "promise" was both a guarantee and a lease.

**Options.**

1. Compress each page. That keeps every fact in the manual, but packs the sentences further.
2. Delete the finer rules, and leave them to the code. But many are rules of safety, which no one file shows.
3. Write nine pages anew by what a reader wants to do, and move the finer rules to the entry of their decision.

**Chosen: 3.** The nine pages have about 26,000 words by `wc -w`, which counts the bars of tables too. The references, the known issues and the
changelog are apart from that. The price is that no test reads the rules in the journal, so they are true of 0.4.0 and may go stale.

**The admin API's reference is kept by hand.** The table of routes has each call's path and fields, but the answers are built in code. Generating the
page would only have moved its text into strings. Instead `tests/test_install.py` demands that the page has exactly the calls that are
served, each with exactly its fields. Nothing checks the fields of the answers.

**What went wrong.** The first draft dropped promises along with the detail. The bound of 1.1 times `--memory` was gone, and the 0.7 s for two
crashes had become "within a second". Going through the rows of `tools/promises/PROMISES.md` found those. Running the examples showed that the
example of `gimbal pause` failed on a small cluster, whose moves have only one wave.
