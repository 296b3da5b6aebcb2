#pragma once
#include "planner/knob.h"
