# What the fixes cost together

Each bug's entry says what its own fix cost. This compares 3e19b13 with f372464, in turn, three runs each, on a quiet machine of 32 cores.

The cluster was `gimbal local up --memory 2G`: five servers of two threads with disks, on 22 of the cores. It held 500,000 uniform keys of 200 bytes, and each measurement took 5 s.
Saturation had 256 connections. The p99 is at 50,000 requests a second, half of them writes. For the outage one server was killed under 10,000 a second.

| | 3e19b13 | f372464 | change of the median |
|---|---|---|---|
| thousands of `GET`s a second, stock client | 518, 584, 528 | 512, 552, 574 | +5% |
| the same, Gimbal's client | 637, 651, 613 | 575, 586, 671 | **-8%** |
| thousands of `SET`s a second, stock client | 317, 330, 330 | 297, 291, 324 | **-10%** |
| the same, Gimbal's client | 270, 284, 255 | 260, 232, 242 | **-10%** |
| p99 of `GET` in µs, stock client | 272, 290, 296 | 256, 359, 257 | -11% |
| the same, Gimbal's client | 239, 228, 296 | 259, 225, 192 | -6% |
| p99 of `SET` in µs, stock client | 585, 640, 671 | 626, 790, 617 | -2% |
| the same, Gimbal's client | 614, 549, 764 | 713, 577, 465 | -6% |
| the outage in ms | 461, 450, 450 | 440, 451, 451 | none |

Writes at saturation were slower in every pair, by about a tenth. We did not look for the fix that costs it. All the ranges overlap, and the newer program waited somewhat longer for the host's CPUs, so the other differences show little.
