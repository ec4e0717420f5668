"""Chromium from PATH, for tests of the web UI."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Browser, expect, sync_playwright

CHROMIUM_PATH = shutil.which("chromium")
CHROMIUM_ARGUMENTS = ["--disable-background-networking", "--disable-component-update"]
TIMEOUT_MILLIS = 120_000

requires_chromium = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")
expect.set_options(timeout=TIMEOUT_MILLIS)


@contextmanager
def run_browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=CHROMIUM_ARGUMENTS)
