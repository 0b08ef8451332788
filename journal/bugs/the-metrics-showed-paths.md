# The metrics showed the paths of quotas

**Found by** a tester (a model). The metrics were promised to hold no names, and gave the path of each quota's tree to anybody who reached their port.

**Cause.** Quotas were labelled by path.

**Fix.** They are labelled by number. The label keeps its name, so queries over all trees go on working. `--metrics-show-paths` is for dashboards that need the paths.

**Test.** `the_metrics_name_no_tree_unasked`
