"""In a partition an app's only gateway dies. The one that it turns to knows no usual rate for it, and holds its batches back."""

import runpy
import sys

sys.argv.append("standby")
runpy.run_module("failover_through_one_gateway_gets_429")
