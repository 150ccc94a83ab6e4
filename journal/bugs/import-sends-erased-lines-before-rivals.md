# An import sent erased lines before the rivals

This bug was never released. An independent test on real processes, by a model, found it.

The cluster takes an erased line only once it has the post's delete. If that delete shared its identity with an event of the other data center, the import held it back as a rival until after the erased lines.
A sound backup then failed at the first try, loudly, and passed at the second.

The import now restores the rivals that it can already match before the erased lines, and the rest after them, since a rival's other half may itself be erased.
`faults/importing/import_fails_when_an_erased_posts_delete_is_a_rival.py` failed without the fix.
