# WRONG 2255: a resumed run forgot its script and its added data, and `eval` took that data for held-out text

**Fixed.** The journal had admitted a part, and independent tests of the operator's tools, by models, showed all of it on real peers.

An export records the settings in force, so that `init` can hold a resumed run to them. That list left out the job. So `init` signed a script that had been replaced, and dropped a data set that had 90% of the rows.
`eval` and `train --held-out` compared their shards only with the first data set.

`organiser/src/in_force.rs` now records the script or the sources, the mixture and the added data sets. It names every field of `Settings`, so the compiler refuses a new one that is forgotten.
`eval` refuses shards that the checkpoint has been trained on, also in shards of another size, and allows them for an earlier checkpoint. `train` stops reporting a held-out loss once its text is added.

An export of an earlier release does not have these facts. `eval` then goes by the peer's folder, and `init` cannot know: export again. [WRONG 2262](wrong-2262-earlier-runs-text-is-held-out.md) is what is left.

## Tests

`test_added_data_is_no_held_out_text_and_a_run_that_resumes_does_not_drop_it_unsaid` and `test_a_run_that_resumes_an_export_does_not_go_back_to_the_script_that_was_replaced`.
