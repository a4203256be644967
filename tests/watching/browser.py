"""The dashboard in a headless Chromium."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import wait_until


class Browser:
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in ("headless", "disable-gpu", "disable-quic", "disable-component-update",
                     "disable-dev-shm-usage", "no-proxy-server", "window-size=1440,1000"):
            options.add_argument("--" + flag)
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")
        options.accept_insecure_certs = True  # The tests have an authority of their own.
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)

    def open(self, coordinator, scheme="http"):
        self.driver.get(f"{scheme}://{coordinator.address}/")

    def find(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def run(self, expression):
        return self.driver.execute_script(f"return {expression}")

    def await_text(self, selector, text):
        wait_until(lambda: text in self.run(f"document.querySelector({selector!r})?.innerText ?? ''"),
                   f"{selector} to say {text}")

    def complaints(self):
        """Errors in scripts, and attempts to load anything from elsewhere."""
        return [line["message"] for line in self.driver.get_log("browser") if line["source"] != "network"]
