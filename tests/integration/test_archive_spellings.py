"""One --archive-dir under several paths."""

import pytest


@pytest.mark.parametrize("path", ["shared/", "./shared", "a_link", "z_link"])
@pytest.mark.parametrize(("options", "step"), [(["--resume"], 2), (["--resume-from", 1], 1)], ids=["last", "earlier"])
def test_a_resume_may_spell_the_archive_differently(checkpoint_client, archive, tmp_path, path, options, step):
    for name in ("a_link", "z_link"):
        (tmp_path / name).symlink_to(archive.directory)
    checkpoint_client.collect_results("save=1 save=2", *archive.options)
    result = checkpoint_client.run_script("restore", "--archive-dir", path, *options)
    assert checkpoint_client.get_results(result) == [f"restore {step} intact"] and "warning" not in result.stderr
    assert archive.is_sealed()
    assert checkpoint_client.collect_results("restore", *archive.options, "--resume") == [f"restore {step} intact"]
