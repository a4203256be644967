"""The page's data: a file for each section, with a short line for each result.

A line is its kind and then that kind's fields, with | between them. A field that is not text is a list of numbers with
commas between them, and is empty if it was not measured. Times are in microseconds unless the name says otherwise.
"""

import types

# The fields of each kind of line, in order. Those that end in $ are text.
FIELDS = {
    "machine": "commit$ date$ processor$ cores stream_mb_s scale stolen_percent",
    "saturation": "name$ kilokeys_s",
    # `ratios` are of all requests, the moving slots (but not in a repair), writes and, if there are any, auctions.
    # `within` and `stretches_within` count moves and then sham moves. `stretch` and `sham_stretch` are the median and
    # the worst. `late_percent` is of the reference and of the moves. `mb_s` is pooled, and then of the first cold move.
    # `p50`, `p99`, `moving_p99` and `server_cpus` are before and during.
    "move": "name$ kilokeys_s moves ways$ ratios over_before sham within stretch sham_stretch stretches_within freeing "
            "late_percent kiloauctions mb mb_s p50 p99 moving_p99 server_cpus generator_cpus send_lag stolen_percent "
            "failed_requests",
    # `first_s`, `for_good_s` and `peak` are the median and the worst. `moving_p99` is before, during and at the end.
    "emergency": "name$ kilokeys_s moves ways$ first_s for_good_s peak moving_p99 mb_s stolen_percent failed_requests",
    # `all`, `writes` and `auctions` are Redis's p99, Gimbal's, and the median of their ratios in each round.
    "steady": "name$ kilokeys_s all writes auctions p50",
    # `moving_p99`, `p99` and `auctions_p99` are before and during. `timeline` is the moving slots' p99 in each window,
    # in tens of microseconds, and the move begins `began_s` into it.
    "timeline": "name$ kilokeys_s mb seconds moving_p99 p99 auctions_p99 late_percent failed_requests window_s began_s "
                "timeline",
    "pulls": "reads_s keys_s messages_s p50 p99 failed_requests",
    "failed": "name$ reason$",
}


def number(value):
    """Whole from 100 up, and otherwise three significant digits, of which none is past the fourth decimal place."""
    return f"{value:.0f}" if value >= 100 else f"{round(value, 4):.3g}"


def write(kind, **fields):
    def show(name):
        value = fields[name.rstrip("$")]
        if name.endswith("$"):
            return " ".join(value.replace("|", " ").split())
        return ",".join(map(number, value if isinstance(value, (tuple, list)) else [value]))

    return "|".join([kind, *map(show, FIELDS[kind].split())])


def read(line):
    """Every field that is not text becomes a tuple."""
    kind, *values = line.split("|")
    return types.SimpleNamespace(kind=kind, **{
        name.rstrip("$"): value if name.endswith("$") else tuple(float(each) for each in value.split(",") if each)
        for name, value in zip(FIELDS[kind].split(), values, strict=True)})
