# An upgrade replaced a promoted model

An independent tester (a model) found it by upgrading with unchanged settings that said `--model built-in`. A restart kept a model that a shadow had promoted, and the upgrade did not.

## Cause

The settings were logged with the model's digest in the place of the word. So another release's built-in model looked like an operator's new request.

## Fix

The word is logged too. Where it stands before and after, the new built-in model replaces only the old one. The one release that logged no word is known by its model's digest.
To go from a promoted model to the built-in one, try that on a shadow and promote it.

**That fix missed `up`,** as another independent tester (a model) found by upgrading with it. `up` copied every model into its folder and gave its nodes that path, so they never saw the word. It now copies only a user's file.

## Tests

`a_new_built_in_model_replaces_the_old_one_but_not_a_promoted_one`, and `up_tells_its_nodes_that_the_model_is_the_built_in_one`.
