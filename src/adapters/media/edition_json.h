#pragma once

#include <nlohmann/json.hpp>

#include "base/core/editions.h"

namespace convoy {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Edition, number, closed, removed, recording)

}  // namespace convoy
