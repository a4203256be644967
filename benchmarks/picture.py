"""The parts of the benchmarks' SVG pictures."""


def text(x, y, words, anchor="start", weight="normal"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" font-weight="{weight}">{words}</text>'


def box(x, y, width, height, colour):
    return f'<rect x="{x:.0f}" y="{y:.0f}" width="{width:.0f}" height="{height:.0f}" fill="{colour}"/>'


def dot(x, y, colour, fill=None):
    return f'<circle cx="{x:.0f}" cy="{y:.0f}" r="4.5" stroke="{colour}" fill="{fill or colour}"/>'


def document(width, height, parts):
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" '
                      'font-size="13" fill="#333">', box(0, 0, width, height, "white"), *parts, "</svg>\n"])
