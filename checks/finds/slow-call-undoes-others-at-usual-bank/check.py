"""As slow-call-undoes-others-in-split, but the bank takes 0.6 s over each of the other charges."""
import os
import runpy
import sys

os.environ["USUAL"] = "0.6"
sys.argv[0] = os.path.join(os.path.dirname(sys.argv[0]), "../slow-call-undoes-others-in-split/check.py")
runpy.run_path(sys.argv[0])
