"""The command line. Prints mismatches, then a summary, as JSON lines."""

import argparse
import json
import os
import sys
from collections import Counter
from dataclasses import asdict
from pathlib import Path

from shoal_check import check_record
from shoal_check.evidence import save_evidence

MAX_PRINTED_MISMATCHES = 20


def parse_shard(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise argparse.ArgumentTypeError(f"INDEX is {index}, expected 0 to {count - 1}")
    return index, count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m shoal_check",
        description="Check every successful answer in a record against DuckDB.",
        epilog="The exit status is 0 only if the record has answers and all of them are correct.",
    )
    parser.add_argument("--lake", type=Path, required=True, help="the directory of commits.jsonl")
    parser.add_argument("--record", type=Path, required=True, help="one JSON line per request")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="concurrent queries")
    parser.add_argument("--sample", type=int, metavar="N", help="check only N random answers")
    parser.add_argument(
        "--min-per-template",
        type=int,
        default=0,
        metavar="N",
        help="extend --sample until it has N answers of each template",
    )
    parser.add_argument(
        "--shard",
        type=parse_shard,
        default=(0, 1),
        metavar="INDEX/COUNT",
        help="check only one of COUNT disjoint parts of the answers",
    )
    parser.add_argument(
        "--evidence",
        type=Path,
        metavar="DIR",
        help="where a failed check saves all mismatches [default: failed-checks beside --record]",
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    try:
        summary = check_record(
            arguments.lake,
            arguments.record,
            arguments.threads,
            sample_size=arguments.sample,
            min_answers_per_template=arguments.min_per_template,
            shard=arguments.shard,
        )
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    mismatches = list(map(asdict, summary.mismatches))
    save_evidence(mismatches, arguments.evidence or arguments.record.with_name("failed-checks"))
    for mismatch in mismatches[:MAX_PRINTED_MISMATCHES]:
        del mismatch["rows"], mismatch["expected_rows"]
        print(json.dumps(mismatch))
    if summary.checked_count == 0:
        print(f"error: {arguments.record} has no successful request", file=sys.stderr)
    totals = {
        "checked_count": summary.checked_count,
        "failed_request_count": summary.failed_request_count,
        "mismatch_count": len(summary.mismatches),
        "mismatches_by_kind": Counter(mismatch.kind for mismatch in summary.mismatches),
    }
    print(json.dumps(totals))
    return 0 if summary.checked_count > 0 and not summary.mismatches else 1


if __name__ == "__main__":
    sys.exit(main())
