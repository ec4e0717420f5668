"""Background threads whose exceptions fail the run."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

MAX_THREAD_COUNT = 4096


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    """Return whether `condition` held before the timeout passed."""
    deadline = time.monotonic() + timeout_seconds
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return is_met


class TaskGroup:
    """Tasks may start more tasks. Every loop and delay in a task must end once `stop` is set."""

    def __init__(self) -> None:
        self.stop = threading.Event()
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._futures: list[Future[None]] = []

    def start_task(self, task: Callable[[], None]) -> None:
        self._futures.append(self._pool.submit(task))

    def is_idle(self) -> bool:
        return all(future.done() for future in self._futures)

    def join_tasks(self) -> None:
        """Set `stop`, wait for all tasks, and raise the first exception of any."""
        self.stop.set()
        for future in self._futures:
            future.result()
        self._pool.shutdown()
