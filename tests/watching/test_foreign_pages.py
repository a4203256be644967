"""A page from another site cannot use an operator's browser against the cluster."""

import functools
import http.server
import json
import threading

from harness import key_in

from .browser import Browser

POST = """
const [url, body, done] = arguments
const json = {"Content-Type": "application/json"}
Promise.allSettled([
  fetch(url, {method: "POST", body, mode: "no-cors"}),
  fetch(url, {method: "POST", body, mode: "no-cors", headers: json}),
  fetch(url, {method: "POST", body, headers: json}),
]).then(() => done())
"""


def test_a_foreign_page_neither_moves_a_slot_nor_writes_a_key(cluster, tmp_path):
    tablet, key = cluster.tablet(0), key_in(0, "page")
    moves = f"http://{cluster['c1'].address}/v1/moves"
    move = json.dumps({"slots": [0, 0], "to": cluster.outsiders(tablet)[0]})
    files = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), files) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        browser = Browser()
        try:
            browser.driver.get(f"http://127.0.0.1:{site.server_port}/")
            browser.driver.execute_async_script(POST, moves, move)
            owner = f"http://{cluster[tablet['owner']].address}/"
            browser.driver.execute_async_script(POST, owner, f"\r\nSET {key} v\r\n")
            assert cluster.http("/v1/moves")["moves"] == []
            assert cluster.client().call("GET", key) is None

            # The dashboard's own page may send the same.
            browser.open(cluster["c1"])
            browser.driver.execute_async_script(POST, moves, move)
            assert cluster.http("/v1/moves")["moves"] != []
        finally:
            browser.driver.quit()
            site.shutdown()
