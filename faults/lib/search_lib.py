"""Searches nodes' files for a text, which a row file may hold packed."""

import os
import subprocess

from fs import launcher

PACKED_HEADER = b"FSRW\x03"


def files_holding(folder, text):
    """The paths of the files under a folder that hold the text."""
    wanted, found, packed = text.encode(), [], []
    for parent, _, names in os.walk(folder):
        for path in (os.path.join(parent, name) for name in names):
            try:
                with open(path, "rb") as f:
                    content = f.read()
            except OSError:
                continue
            if wanted in content:
                found.append(path)
            elif content.startswith(PACKED_HEADER):
                packed.append(path)
    return sorted(found + unpacked_holding(packed, wanted))


def unpacked_holding(paths, wanted):
    """One command unpacks all the files. They are halved until a find stands alone."""
    if not paths:
        return []
    result = subprocess.run([launcher(), "unpack", *paths], capture_output=True)
    if result.returncode not in (0, 1):
        raise RuntimeError("unpack failed: " + result.stderr.decode())
    if len(paths) == 1 or wanted not in result.stdout:
        return paths if wanted in result.stdout else []
    half = len(paths) // 2
    return unpacked_holding(paths[:half], wanted) + unpacked_holding(paths[half:], wanted)
