"""An app's gateway restarts while the other side is behind. It then knows no usual rate for the app, and refuses its batches."""

import runpy
import sys

sys.argv.append("restart")
runpy.run_module("slow_node_abroad_refuses_batches_here")
