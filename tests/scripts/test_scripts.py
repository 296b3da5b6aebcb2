"""The scripts that choose what to check, on a small project of their own."""

import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROJECT = {
    "CMakeLists.txt": """
        cmake_minimum_required(VERSION 3.25)
        project(small CXX)
        set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
        set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
        add_library(low src/low.cpp)
        add_subdirectory(tests/user)
        add_subdirectory(tests/other)""",
    ".clang-tidy": "{Checks: '-*,modernize-use-nullptr', WarningsAsErrors: '*', HeaderFilterRegex: .*}",
    "src/inner.h": "",
    "src/low.cpp": '#include "inner.h"',
    "tests/user/CMakeLists.txt": "add_executable(user_test a.cpp)\ntarget_link_libraries(user_test low)",
    "tests/user/a.cpp": "int main() {}",
    "tests/other/CMakeLists.txt": """
        add_executable(other_test b.cpp)
        target_compile_definitions(other_test PRIVATE CASES="${PROJECT_SOURCE_DIR}/cases")""",
    "tests/other/b.cpp": "int main() {}",
}


class Scripts(unittest.TestCase):
    def setUp(self):
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (scratch / "real").mkdir()
        # CMake keeps the path by which the folder was entered.
        self.folder = scratch / "link"
        self.folder.symlink_to("real")
        for name, text in PROJECT.items():
            (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / name).write_text(text + "\n")
        for command in ("cmake -G Ninja -B build", "ninja -C build"):
            subprocess.run(command.split(), cwd=self.folder, check=True, capture_output=True,
                           env={**os.environ, "PWD": str(self.folder)})

    def script(self, command, files):
        name, *words = command.split()
        return subprocess.run(
            [sys.executable, "-B", ROOT / "scripts" / name, *words],
            input=files, cwd=self.folder, capture_output=True, text=True,
            env={**os.environ, "XDG_CACHE_HOME": str(self.folder / "cache")})

    def test_a_file_affects_the_programs_that_are_made_of_it_and_no_others(self):
        for changed, programs in {
            "src/inner.h": ["user"],
            "src/low.cpp": ["user"],
            "tests/other/fixture.csv": ["other"],
            "cases/first.csv": ["other"],
            "cmake/rules.cmake": ["other", "user"],
            "README.md": [],
        }.items():
            with self.subTest(changed):
                run = self.script("affected.py tests build", changed)
                self.assertEqual((run.stderr, run.stdout.split()), ("", programs))

    def test_a_header_affects_the_sources_that_include_it(self):
        run = self.script("affected.py sources build", "src/inner.h")
        self.assertEqual(run.stdout.split(), [str(self.folder.resolve() / "src/low.cpp")])

    @unittest.skipUnless(shutil.which("clang-tidy-16"), "only the linters' packages have clang-tidy")
    def test_a_pass_holds_until_a_header_changes_and_a_failure_is_never_kept(self):
        def tidy():
            run = self.script("tidy.py build 1", "src/low.cpp")
            return run.returncode, run.stdout.split()[0]

        self.assertEqual([tidy(), tidy()], [(0, "1"), (0, "0")])
        (self.folder / "src/inner.h").write_text("inline int* nothing = 0;\n")
        self.assertEqual([tidy(), tidy()], [(1, "1"), (1, "1")])


if __name__ == "__main__":
    unittest.main()
