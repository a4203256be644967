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

## Again, at 0582276

This was the same comparison on another quiet machine, with six generator threads, so its absolute figures do not compare with those above. That commit still had a limit on what is in flight between servers, which was undone soon after.

| | 3e19b13 | 0582276 | change of the median |
|---|---|---|---|
| thousands of `GET`s a second, stock client | 892, 932, 832 | 854, 785, 842 | -6% |
| the same, Gimbal's client | 1,609, 1,563, 1,613 | 1,521, 1,496, 1,524 | **-5%** |
| thousands of `SET`s a second, stock client | 501, 519, 468 | 455, 444, 480 | -9% |
| the same, Gimbal's client | 385, 396, 417 | 378, 376, 378 | **-5%** |
| p99 of `GET` in µs, stock client | 260, 242, 257 | 309, 299, 308 | **+20%** |
| the same, Gimbal's client | 283, 273, 252 | 265, 302, 275 | +1% |
| p99 of `SET` in µs, stock client | 588, 514, 596 | 696, 701, 707 | **+19%** |
| the same, Gimbal's client | 735, 711, 652 | 734, 807, 740 | +4% |
| the outage in ms | 384, 419, 403 | 387, 415, 412 | +2% |
| thousands of `SET`s of 100 KB a second, on the four servers left | 17.2, 14.8, 19.4 | 18.6, 17.7, 19.5 | +8% |

The ranges of the rows in bold do not overlap. A stock client's p99 is about a fifth higher, which the first comparison did not show. We did not look for the fix that costs it. No request failed, and no answer was wrong.

## At the end, at a31c644

This was the same comparison once more, with measurements of 4 s.

| | 3e19b13 | a31c644 | change of the median |
|---|---|---|---|
| thousands of `GET`s a second, stock client | 774, 848, 900 | 831, 784, 778 | -8% |
| the same, Gimbal's client | 1,357, 1,379, 1,462 | 1,388, 1,399, 1,349 | +1% |
| thousands of `SET`s a second, stock client | 445, 439, 446 | 448, 469, 421 | +1% |
| the same, Gimbal's client | 349, 370, 364 | 374, 349, 365 | none |
| p99 of `GET` in µs, stock client | 377, 359, 356 | 369, 377, 412 | +5% |
| the same, Gimbal's client | 383, 422, 391 | 384, 415, 416 | +6% |
| p99 of `SET` in µs, stock client | 688, 650, 630 | 683, 719, 777 | +11% |
| the same, Gimbal's client | 799, 864, 795 | 790, 867, 846 | +6% |
| the outage in ms | 461, 396, 462 | 459, 453, 460 | none |

All the ranges overlap. No request failed, and no answer was wrong.
